package reprise.postgres;

class ScriptsFifthShareIT extends ScriptRuns {
  @Override
  int share() {
    return 4;
  }
}
