package reprise.postgres.capture.roster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import reprise.gateway.Seat;
import reprise.model.Done;
import reprise.postgres.raw.GatewayControl;
import reprise.runtime.Address;
import reprise.runtime.Env;
import reprise.vault.Agreement;
import reprise.vault.Refusals;
import reprise.vault.Vault;

/**
 * What the recorders know of the lives of production's gateways. A life announces itself before it
 * looks for captures, and a start makes its folder before it looks for lives, so one sees the
 * other.
 */
record GatewayIncarnations(Vault vault) {
  private static final String FOLDER = "gateways";
  private static final String BEGUN = "begun/";
  private static final String ENDED = "ended/";
  private static final String LATE = "late/";
  private static final String GONE = "gone/";
  private static final String SEATS = "seats/";

  /** Lower ones are the places in the cluster of the gateways that began the capture. */
  private static final int FIRST_LATE_SEAT = 1024;

  /** {@code name} is its incarnation's. */
  record Life(String name, Address control) {}

  CompletableFuture<Done> announce(Life life) {
    String key = BEGUN + life.name + "/" + life.control.host() + "/" + life.control.port();
    return vault.put(FOLDER, key, new byte[0]);
  }

  CompletableFuture<Done> end(Life life) {
    return vault.put(FOLDER, ENDED + life.name, new byte[0]);
  }

  /** Those that are not known to have ended. */
  CompletableFuture<List<Life>> current() {
    return vault
        .keys(FOLDER, "")
        .thenApply(
            keys ->
                keys.stream()
                    .filter(key -> key.startsWith(BEGUN))
                    .map(key -> key.split("/", -1))
                    .filter(parts -> !keys.contains(ENDED + parts[1]))
                    .map(
                        parts ->
                            new Life(parts[1], new Address(parts[2], Integer.parseInt(parts[3]))))
                    .toList());
  }

  /** Says that a life which began after the capture's folder was made has taken a request. */
  CompletableFuture<Done> markLate(String folder, Life life) {
    return Refusals.orElse(
        vault.put(GatewayControl.rawFolder(folder), LATE + life.name, new byte[0]), Done.DONE);
  }

  /** Says that a life's process had ended by a time, in microseconds since 1970. */
  CompletableFuture<Done> markGone(String folder, String life, long time) {
    return Refusals.orElse(
        vault.put(GatewayControl.rawFolder(folder), GONE + life + "/" + time, new byte[0]),
        Done.DONE);
  }

  /** By when the life that wrote a stream had ended, if anyone saw that. */
  CompletableFuture<OptionalLong> goneBy(String folder, String stream) {
    return vault
        .keys(GatewayControl.rawFolder(folder), GONE)
        .thenApply(
            keys ->
                keys.stream()
                    .map(key -> key.split("/", -1))
                    .filter(parts -> stream.startsWith(parts[1]))
                    .mapToLong(parts -> Long.parseLong(parts[2]))
                    .min());
  }

  /** Agrees on a seat for a life that joins the capture. Its stream must be sealed from then on. */
  CompletableFuture<Seat> takeSeat(Env env, String folder, Life life) {
    byte[] mine = life.name.getBytes(UTF_8);
    return seated(folder, new ArrayList<>())
        .thenCompose(
            taken ->
                taken.contains(life.name)
                    ? CompletableFuture.completedFuture(
                        new Seat(FIRST_LATE_SEAT + taken.indexOf(life.name)))
                    : Agreement.decide(
                            env,
                            vault,
                            GatewayControl.rawFolder(folder),
                            SEATS + taken.size(),
                            mine)
                        .thenCompose(
                            chosen ->
                                Arrays.equals(chosen, mine)
                                    ? CompletableFuture.completedFuture(
                                        new Seat(FIRST_LATE_SEAT + taken.size()))
                                    : takeSeat(env, folder, life)));
  }

  /** The roster's streams, and then those of the lives that have joined, in their order. */
  CompletableFuture<List<String>> streams(String folder, List<String> roster) {
    return seated(folder, new ArrayList<>())
        .thenApply(
            lives ->
                Stream.concat(roster.stream(), lives.stream().filter(life -> !isOn(roster, life)))
                    .toList());
  }

  private CompletableFuture<List<String>> seated(String folder, List<String> found) {
    return Agreement.chosen(vault, GatewayControl.rawFolder(folder), SEATS + found.size())
        .thenCompose(
            next -> {
              next.ifPresent(name -> found.add(new String(name, UTF_8)));
              return next.isEmpty()
                  ? CompletableFuture.completedFuture(found)
                  : seated(folder, found);
            });
  }

  private static boolean isOn(List<String> roster, String life) {
    return roster.stream().anyMatch(stream -> stream.startsWith(life));
  }

  /** The lives that have taken a request, and have no stream on the roster. */
  CompletableFuture<List<String>> late(String folder, List<String> roster) {
    return vault
        .keys(GatewayControl.rawFolder(folder), LATE)
        .thenApply(
            keys ->
                keys.stream()
                    .map(key -> key.substring(LATE.length()))
                    .filter(life -> !isOn(roster, life))
                    .toList());
  }
}
