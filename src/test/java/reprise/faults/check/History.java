package reprise.faults.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import reprise.model.Json;

/**
 * Facts in any order. On disk they are JSON Lines, so that several machines' files can be joined.
 */
public final class History implements Consumer<Fact> {
  private final List<Fact> facts = new ArrayList<>();

  /** A last line that a killed writer left unfinished is skipped. */
  public static History read(List<Path> files) {
    var history = new History();
    try {
      for (Path file : files) {
        String text = Files.readString(file);
        text.substring(0, text.lastIndexOf('\n') + 1)
            .lines()
            .forEach(line -> history.accept(Json.MAPPER.readValue(line, Fact.class)));
      }
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
    return history;
  }

  /** Writes each fact before it returns, so that kill -9 loses none. Use one file a process. */
  public static Consumer<Fact> writingTo(Path file) throws IOException {
    var out = new FileOutputStream(file.toFile());
    return fact -> {
      try {
        out.write((Json.MAPPER.writeValueAsString(fact) + "\n").getBytes(UTF_8));
      } catch (IOException error) {
        throw new UncheckedIOException(error);
      }
    };
  }

  @Override
  public synchronized void accept(Fact fact) {
    facts.add(fact);
  }

  public <F extends Fact> List<F> all(Class<F> type) {
    return all(type, _ -> true);
  }

  public synchronized <F extends Fact> List<F> all(Class<F> type, Predicate<F> chosen) {
    return facts.stream().filter(type::isInstance).map(type::cast).filter(chosen).toList();
  }
}
