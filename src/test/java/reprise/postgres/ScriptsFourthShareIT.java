package reprise.postgres;

class ScriptsFourthShareIT extends ScriptRuns {
  @Override
  int share() {
    return 3;
  }
}
