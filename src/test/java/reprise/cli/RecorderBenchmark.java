package reprise.cli;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import reprise.cli.BaseCommand.Reply;
import reprise.host.TestHosts;
import reprise.host.deploy.ClusterFolder;
import reprise.model.Done;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.vault.Vault;
import reprise.vault.Vaults;

/** Times the recorders of a running cluster. Arguments: its folder, and megabytes a phase. */
public final class RecorderBenchmark {
  private static final int LOOPS = 4;

  private final List<Env> loops = new ArrayList<>();
  private final List<Vault> vaults = new ArrayList<>();
  private final long bytes;

  private interface Step {
    CompletableFuture<?> run(Vault vault, int number);
  }

  private RecorderBenchmark(ClusterCommand.Context context, long bytes) {
    this.bytes = bytes;
    for (int loop = 0; loop < LOOPS; loop++) {
      Env env = context.env().fork("load-" + loop);
      loops.add(env);
      vaults.add(Vaults.connect(env, context.cluster()));
    }
  }

  public static void main(String[] arguments) {
    CommandLoop.run(
        new ClusterFolder(Path.of(arguments[0])).load(),
        context -> {
          var benchmark = new RecorderBenchmark(context, Long.parseLong(arguments[1]) * 1_000_000);
          return context.env().offload(benchmark::run);
        });
  }

  private Reply run() {
    String blocks = "benchmark/" + System.nanoTime();
    String pages = blocks + "/pages";
    byte[] block = new byte[400_000];
    new Random(1).nextBytes(block);
    byte[] page = Arrays.copyOf(block, 20_000);
    time("durable put", block.length, 8, (vault, number) -> vault.put(blocks, "k" + number, block));
    time(
        "get",
        block.length,
        8,
        (vault, number) -> vault.get(blocks, "k" + number).thenApply(Optional::orElseThrow));
    time("verify", 32 * block.length, 2, (vault, number) -> vault.verify(blocks, keys(number, 32)));
    delete(blocks);
    time(
        "recomputable put",
        400 * page.length,
        2,
        (vault, number) ->
            vault.putRecomputable(
                pages,
                keys(number, 400).stream().collect(Collectors.toMap(key -> key, _ -> page))));
    time(
        "get",
        page.length,
        64,
        (vault, number) -> vault.get(pages, "k" + number).thenApply(Optional::orElseThrow));
    delete(pages);
    return Reply.STREAMED;
  }

  private static List<String> keys(int batch, int size) {
    return IntStream.range(batch * size, (batch + 1) * size).mapToObj(key -> "k" + key).toList();
  }

  private void time(String what, int stepBytes, int width, Step step) {
    int steps = (int) (bytes / stepBytes);
    long start = System.nanoTime();
    var running = new ArrayList<CompletableFuture<Done>>();
    for (int loop = 0; loop < LOOPS; loop++) {
      Vault vault = vaults.get(loop);
      List<Integer> numbers =
          IntStream.iterate(loop, at -> at < steps, at -> at + LOOPS).boxed().toList();
      running.add(
          Futures.done()
              .thenComposeAsync(
                  _ -> Futures.forEach(numbers, width, number -> step.run(vault, number)),
                  loops.get(loop)));
    }
    running.forEach(CompletableFuture::join);
    System.out.printf(
        "%-16s in steps of %,10d bytes: %,6.0f MB/s%n",
        what, stepBytes, 1e3 * steps * stepBytes / (System.nanoTime() - start));
  }

  private void delete(String folder) {
    TestHosts.on(loops.getFirst(), () -> vaults.getFirst().delete(folder));
  }
}
