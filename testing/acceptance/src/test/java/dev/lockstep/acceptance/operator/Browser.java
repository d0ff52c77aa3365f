package dev.lockstep.acceptance.operator;

import static dev.lockstep.acceptance.operator.OperatorFixture.POLLING;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.security.auth.module.UnixSystem;
import dev.lockstep.cluster.PortReservation;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.logging.Level;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Assumptions;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** A headless Chromium. Elements are addressed by CSS selector. */
record Browser(ChromeDriver driver, PortReservation ports) implements AutoCloseable {
  /** Skips the test unless {@code chromium} and {@code chromedriver} are on the PATH. */
  static Browser startBrowser() throws IOException {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(findExecutable("chromium"))
            .addArguments(
                "--headless",
                "--window-size=1400,1300",
                "--disable-gpu",
                "--disable-dev-shm-usage",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync");
    if (new UnixSystem().getUid() == 0) {
      options.addArguments("--no-sandbox");
    }
    var service =
        new ChromeDriverService.Builder().usingDriverExecutable(findExecutable("chromedriver"));
    // Selenium's default is a random port from 1024 to 32767, which includes those of other tests.
    PortReservation ports = new PortReservation(1);
    try {
      return new Browser(
          new ChromeDriver(service.usingPort(ports.getBasePort()).build(), options), ports);
    } catch (RuntimeException failure) {
      ports.close();
      throw failure;
    }
  }

  private static File findExecutable(String name) {
    return Pattern.compile(File.pathSeparator)
        .splitAsStream(System.getenv("PATH"))
        .map(directory -> new File(directory, name))
        .filter(File::canExecute)
        .findFirst()
        .orElseGet(() -> Assumptions.abort(name + " is not on the PATH"));
  }

  WebElement findElement(String selector) {
    return driver.findElement(By.cssSelector(selector));
  }

  String getText(String selector) {
    return findElement(selector).getText();
  }

  void emulateDevice(int width, int height, String colorScheme) {
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", width, "height", height, "deviceScaleFactor", 1, "mobile", false));
    driver.executeCdpCommand(
        "Emulation.setEmulatedMedia",
        Map.of("features", List.of(Map.of("name", "prefers-color-scheme", "value", colorScheme))));
  }

  /** Writes {@code target/screenshots/NAME.png}. */
  void saveScreenshot(String name) throws IOException {
    Path directory = Files.createDirectories(Path.of("target", "screenshots"));
    Files.write(directory.resolve(name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
  }

  /** Waits until the JavaScript {@code expression} is true. */
  void waitForCondition(String expression) {
    POLLING
        .alias(expression)
        .until(() -> Boolean.TRUE.equals(driver.executeScript("return " + expression)));
  }

  int countElements(String selector) {
    return driver.findElements(By.cssSelector(selector)).size();
  }

  void waitForCount(String selector, int expectedCount) {
    POLLING.untilAsserted(
        () -> assertThat(countElements(selector)).as(selector).isEqualTo(expectedCount));
  }

  /** Waits until the visible text of the element contains {@code expectedText}. */
  void waitForText(String selector, String expectedText) {
    POLLING
        .ignoreExceptionsInstanceOf(WebDriverException.class)
        .untilAsserted(() -> assertThat(findElement(selector).getText()).contains(expectedText));
  }

  /** Returns the console errors since the previous call, except for HTTP error statuses. */
  List<String> takeScriptErrors() {
    return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
        .filter(entry -> entry.getLevel().equals(Level.SEVERE))
        .map(LogEntry::getMessage)
        .filter(message -> !message.contains("the server responded with a status"))
        .toList();
  }

  @Override
  public void close() throws IOException {
    try (ports) {
      driver.quit();
    }
  }
}
