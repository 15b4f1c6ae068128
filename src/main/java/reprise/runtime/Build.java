package reprise.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.JarURLConnection;
import java.net.URI;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.jar.JarFile;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.ZipEntry;

/** Tells builds of Reprise apart, since their messages may differ in ways that nothing marks. */
public final class Build {
  /** The sum of the classes' checksums, so two builds of the same source with one JDK agree. */
  public static final int ID = identify();

  private Build() {}

  private static int identify() {
    // A class from the class cache has the code source of wherever that was made.
    URL self = Objects.requireNonNull(Build.class.getResource("Build.class"));
    try {
      return (int)
          (self.openConnection() instanceof JarURLConnection jar
              ? sumJar(Path.of(URI.create(jar.getJarFileURL().toString())))
              : sumFolder(Path.of(URI.create(self.toString()).resolve("../.."))));
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  private static long sumJar(Path file) throws IOException {
    try (var jar = new JarFile(file.toFile())) {
      return jar.stream()
          .filter(entry -> isClass(entry.getName()))
          .mapToLong(ZipEntry::getCrc)
          .sum();
    }
  }

  private static long sumFolder(Path folder) throws IOException {
    long sum = 0;
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.filter(it -> isClass(it.toString())).toList()) {
        var checksum = new CRC32();
        checksum.update(Files.readAllBytes(file));
        sum += checksum.getValue();
      }
    }
    return sum;
  }

  private static boolean isClass(String name) {
    return name.endsWith(".class");
  }
}
