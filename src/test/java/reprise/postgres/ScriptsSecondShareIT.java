package reprise.postgres;

class ScriptsSecondShareIT extends ScriptRuns {
  @Override
  int share() {
    return 1;
  }
}
