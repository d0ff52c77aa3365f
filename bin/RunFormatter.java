/** Runs the formatter, given as a jar path and its options, on the Java sources of all modules. */
void main(String[] arguments) throws Exception {
  List<String> command = new ArrayList<>();
  command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
  command.add("-jar");
  command.addAll(List.of(arguments));
  try (Stream<Path> paths = Files.walk(Path.of(""))) {
    paths
        .map(Path::toString)
        .filter(path -> path.matches("(bin|([^/]+/){1,2}src)/.*\\.java"))
        .forEach(command::add);
  }
  System.exit(new ProcessBuilder(command).inheritIO().start().waitFor());
}
