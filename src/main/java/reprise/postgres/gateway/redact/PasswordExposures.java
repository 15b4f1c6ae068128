package reprise.postgres.gateway.redact;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import reprise.model.Done;
import reprise.model.Outcome;
import reprise.postgres.gateway.statement.NewCode;
import reprise.postgres.raw.Exposure;
import reprise.postgres.raw.GatewayControl;
import reprise.postgres.raw.Hazards;
import reprise.runtime.Futures;

/**
 * The names that may lead to a password, as a capture's clients make and replace code. A name never
 * becomes harmless again, since the command may fail or roll back. A gateway's workers share it.
 */
public final class PasswordExposures {
  private static final int MOST_NEW_USES = 100_000;

  private final Function<GatewayControl.Exposed, CompletableFuture<Done>> tellPeers;
  private final Map<String, Set<String>> newUsers = new HashMap<>();
  private volatile Map<String, Exposure> byName = new ConcurrentHashMap<>();
  private volatile KnownPasswords passwords = new KnownPasswords(Set.of());
  private Map<String, Set<String>> firstUsers = Map.of();
  private CompletableFuture<Done> announced = Futures.done();
  private int newUses;

  public PasswordExposures(Function<GatewayControl.Exposed, CompletableFuture<Done>> tellPeers) {
    this.tellPeers = tellPeers;
  }

  public synchronized void reset(Hazards atStart) {
    byName = new ConcurrentHashMap<>(atStart.exposing());
    passwords = new KnownPasswords(atStart.passwords());
    firstUsers = atStart.users();
    newUsers.clear();
    newUses = 0;
  }

  /** What a gateway needs besides the hazards from the start. */
  public synchronized GatewayControl.Exposed soFar() {
    return new GatewayControl.Exposed(Map.copyOf(byName), passwords.brought());
  }

  private Exposure of(String name) {
    return byName.getOrDefault(name, Exposure.NONE);
  }

  /** No name tells of code that dynamic SQL has made, or that bypassed this gateway. */
  public Exposure ofValuesIn(Outcome outcome) {
    return passwords.areIn(outcome.sample()) ? Exposure.BARE : Exposure.NONE;
  }

  public Exposure ofNames(List<String> names) {
    Exposure worst = Exposure.NONE;
    for (int i = 0; !byName.isEmpty() && i < names.size(); i++) {
      worst = worst.or(of(names.get(i)));
    }
    return worst;
  }

  /** Completes once every gateway knows what the code exposes. Harmless code waits for none. */
  public synchronized CompletableFuture<Done> announce(List<NewCode> brought) {
    var news = new HashMap<String, Exposure>();
    for (NewCode code : brought) {
      Exposure worst = code.exposure();
      for (String used : code.uses()) {
        worst = worst.or(of(used));
        if (newUses < MOST_NEW_USES
            && newUsers.computeIfAbsent(used, _ -> new HashSet<>()).add(code.name())) {
          newUses++;
        }
      }
      spread(code.name(), worst, news);
    }
    if (!news.isEmpty()) {
      announced =
          tellPeers
              .apply(new GatewayControl.Exposed(news, Set.of()))
              .thenCombine(announced, (done, _) -> done);
    }
    return brought.stream().allMatch(it -> of(it.name()) == Exposure.NONE)
        ? Futures.done()
        : announced;
  }

  /** Completes once every gateway knows them. */
  public synchronized CompletableFuture<Done> announcePasswords(Set<String> brought) {
    passwords.add(brought);
    return tellPeers.apply(new GatewayControl.Exposed(Map.of(), brought));
  }

  /** Takes another gateway's news, and passes on what follows for code that only this one saw. */
  public synchronized CompletableFuture<Done> hear(GatewayControl.Exposed told) {
    passwords.add(told.passwords());
    Map<String, Exposure> heard = told.names();
    var news = new HashMap<String, Exposure>();
    heard.forEach((name, exposure) -> spread(name, exposure, news));
    news.entrySet().removeAll(heard.entrySet());
    return news.isEmpty()
        ? Futures.done()
        : tellPeers.apply(new GatewayControl.Exposed(news, Set.of()));
  }

  private void spread(String source, Exposure exposure, Map<String, Exposure> news) {
    var due = new ArrayDeque<>(List.of(source));
    while (!due.isEmpty()) {
      String name = due.remove();
      if (exposure.compareTo(of(name)) > 0) {
        byName.put(name, exposure);
        news.put(name, exposure);
        due.addAll(firstUsers.getOrDefault(name, Set.of()));
        due.addAll(newUsers.getOrDefault(name, Set.of()));
      }
    }
  }
}
