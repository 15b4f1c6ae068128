package reprise.cli;

import com.github.benmanes.caffeine.cache.Cache;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.jar.JarFile;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;

/**
 * What Reprise remembers for the life of a process, such as the poolers that it has checked: each
 * static collection that is empty in a new JVM.
 */
final class StaticCollections {
  private static final String SUFFIX = ".class";

  private final List<Collection<?>> emptyAtFirst = new ArrayList<>();

  StaticCollections() throws IOException, ReflectiveOperationException {
    String path = Main.class.getProtectionDomain().getCodeSource().getLocation().getPath();
    try (var jar = new JarFile(path)) {
      for (String entry : jar.stream().map(ZipEntry::getName).toList()) {
        if (entry.endsWith(SUFFIX)) {
          String name = entry.substring(0, entry.length() - SUFFIX.length()).replace('/', '.');
          note(Class.forName(name, false, Main.class.getClassLoader()));
        }
      }
    }
  }

  void empty() {
    emptyAtFirst.stream().filter(it -> !it.isEmpty()).forEach(Collection::clear);
  }

  private void note(Class<?> owner) throws IllegalAccessException {
    for (Field field : owner.getDeclaredFields()) {
      if (Modifier.isStatic(field.getModifiers())
          && Stream.of(Collection.class, Map.class, Cache.class)
              .anyMatch(kind -> kind.isAssignableFrom(field.getType()))) {
        field.setAccessible(true);
        Collection<?> contents =
            switch (field.get(null)) {
              case null -> List.of();
              case Map<?, ?> map -> map.keySet();
              case Cache<?, ?> cache -> cache.asMap().keySet();
              case Object other -> (Collection<?>) other;
            };
        if (contents.isEmpty()) {
          emptyAtFirst.add(contents);
        }
      }
    }
  }
}
