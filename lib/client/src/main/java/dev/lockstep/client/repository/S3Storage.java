package dev.lockstep.client.repository;

import com.fasterxml.jackson.databind.util.ByteBufferBackedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProviderChain;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFileSupplier;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.DeleteObjectsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.Part;
import software.amazon.awssdk.services.s3.model.S3Object;

/** Objects under a prefix of an S3 bucket. Only this location loads the classes of the AWS SDK. */
final class S3Storage implements Storage {
  private static final int MAX_KEYS_PER_DELETION = 1000;
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);

  /** Ends an upload to a server that does not read, for which a socket has no timeout. */
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofMinutes(5);

  private static final Map<S3Location, Storage> INSTANCES = new ConcurrentHashMap<>();

  private final S3Location location;
  private final S3Client client;

  private S3Storage(S3Location location) {
    this.location = location;
    // The client contacts only its endpoint: no instance metadata service, and no proxy.
    System.setProperty(SdkSystemSetting.AWS_EC2_METADATA_DISABLED.property(), "true");
    this.client =
        S3Client.builder()
            .defaultsMode(DefaultsMode.STANDARD)
            .region(Region.of(location.region()))
            .endpointOverride(location.endpoint())
            .forcePathStyle(location.endpoint() != null)
            .credentialsProvider(
                AwsCredentialsProviderChain.of(
                    EnvironmentVariableCredentialsProvider.create(),
                    ProfileCredentialsProvider.builder()
                        .profileFile(ProfileFileSupplier.defaultSupplier())
                        .build()))
            .httpClientBuilder(
                UrlConnectionHttpClient.builder()
                    .connectionTimeout(CONNECT_TIMEOUT)
                    .proxyConfiguration(
                        proxy ->
                            proxy
                                .useEnvironmentVariablesValues(false)
                                .useSystemPropertyValues(false)))
            // Every object has a checksum of its own, and not every server knows the SDK's.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .overrideConfiguration(override -> override.apiCallAttemptTimeout(ATTEMPT_TIMEOUT))
            .build();
  }

  static Storage forLocation(S3Location location) {
    return INSTANCES.computeIfAbsent(location, S3Storage::new);
  }

  String getBucket() {
    return location.bucket();
  }

  /** Returns the key in the bucket. */
  String resolveKey(String key) {
    return location.prefix() + key;
  }

  static RequestBody createBody(ByteBuffer content) {
    return RequestBody.fromContentProvider(
        () -> new ByteBufferBackedInputStream(content.duplicate()),
        content.remaining(),
        "application/zstd");
  }

  /** Runs a request that concerns {@code key}. The SDK repeats it after a transient failure. */
  <T> T sendRequest(String key, Function<S3Client, T> request) throws IOException {
    try {
      return request.apply(client);
    } catch (NoSuchKeyException _) {
      throw new NoSuchFileException(formatLocation(key));
    } catch (SdkException | UncheckedIOException failure) {
      throw new IOException(formatLocation(key) + ": " + failure.getMessage(), failure);
    }
  }

  @Override
  public String formatLocation(String key) {
    return "s3://" + getBucket() + "/" + resolveKey(key);
  }

  @Override
  public boolean createEmptyRoot() throws IOException {
    return sendRequest("", s3 -> s3.listObjectsV2(buildListing("").maxKeys(1).build()))
        .contents()
        .isEmpty();
  }

  @Override
  public long writeObject(String key, ContentWriter writer)
      throws IOException, InterruptedException {
    S3Upload upload = new S3Upload(this, key);
    try {
      writer.writeContent(upload);
      return upload.completeUpload();
    } finally {
      upload.releaseResources();
    }
  }

  @Override
  public InputStream openObject(String key) throws IOException {
    return new S3Download(this, key);
  }

  @Override
  public void visitNames(String directory, String startAfter, Predicate<String> visitor)
      throws IOException {
    String prefix = resolveKey(directory + "/");
    ListObjectsV2Request listing =
        buildListing(directory + "/")
            .startAfter(startAfter.isEmpty() ? null : prefix + startAfter)
            .build();
    var _ =
        sendRequest(
            directory,
            s3 -> {
              for (S3Object object : s3.listObjectsV2Paginator(listing).contents()) {
                if (!visitor.test(object.key().substring(prefix.length()))) {
                  return false;
                }
              }
              return true;
            });
  }

  private ListObjectsV2Request.Builder buildListing(String keyPrefix) {
    return ListObjectsV2Request.builder().bucket(getBucket()).prefix(resolveKey(keyPrefix));
  }

  @Override
  public void deleteObjects(List<String> keys) throws IOException {
    for (List<ObjectIdentifier> objects :
        keys.stream()
            .map(key -> ObjectIdentifier.builder().key(resolveKey(key)).build())
            .gather(Gatherers.windowFixed(MAX_KEYS_PER_DELETION))
            .toList()) {
      DeleteObjectsResponse response =
          sendRequest(
              "",
              s3 ->
                  s3.deleteObjects(
                      request ->
                          request
                              .bucket(getBucket())
                              .delete(deletion -> deletion.objects(objects).quiet(true))));
      if (!response.errors().isEmpty()) {
        throw new IOException(
            "cannot delete from %s: %s"
                .formatted(formatLocation(""), response.errors().getFirst()));
      }
    }
  }

  @Override
  public void deleteUnfinishedWrites(Instant time) throws IOException {
    List<MultipartUpload> uploads =
        sendRequest(
            "",
            s3 ->
                s3
                    .listMultipartUploadsPaginator(
                        request -> request.bucket(getBucket()).prefix(location.prefix()))
                    .uploads()
                    .stream()
                    .toList());
    for (MultipartUpload upload : uploads) {
      String key = upload.key().substring(location.prefix().length());
      if (findStartTime(key, upload).filter(time::isAfter).isPresent()) {
        abortUpload(key, upload.uploadId());
      }
    }
  }

  /** SeaweedFS reports only the times of the parts. */
  private Optional<Instant> findStartTime(String key, MultipartUpload upload) throws IOException {
    if (upload.initiated() != null) {
      return Optional.of(upload.initiated());
    }
    return sendRequest(
            key,
            s3 ->
                s3.listParts(
                    request ->
                        request.bucket(getBucket()).key(upload.key()).uploadId(upload.uploadId())))
        .parts()
        .stream()
        .map(Part::lastModified)
        .findFirst();
  }

  void abortUpload(String key, String uploadId) throws IOException {
    var _ =
        sendRequest(
            key,
            s3 ->
                s3.abortMultipartUpload(
                    request ->
                        request.bucket(getBucket()).key(resolveKey(key)).uploadId(uploadId)));
  }
}
