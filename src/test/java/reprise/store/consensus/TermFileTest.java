package reprise.store.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import reprise.runtime.Disk;
import reprise.runtime.Env;
import reprise.sim.Simulation;

class TermFileTest {
  private final Simulation sim = new Simulation(1);
  private final Env env = sim.client("voter");

  @Test
  void aFileOfVersionTwoKeepsItsTermAndGainsTheCommittedEntry() {
    Disk.File old = env.disk().open("term");
    sim.await(old.write(0, HexFormat.of().parseHex("00000002244fc43f0201")));
    sim.await(old.write(4096, HexFormat.of().parseHex("00000002371f37cb0202")));

    TermFile file = load();
    assertThat(file.term.value()).isEqualTo(2);
    assertThat(file.committed.value()).isZero();
    assertThat(file.isBlank()).isFalse();

    sim.await(file.committed.save(7));
    assertThat(load().term.value()).isEqualTo(2);
    assertThat(load().committed.value()).isEqualTo(7);
  }

  private TermFile load() {
    var file = new TermFile(env);
    sim.await(file.load());
    return file;
  }
}
