package reprise.postgres;

class ScriptsSecondShareIT extends ScriptRuns {
  @Override
  int third() {
    return 1;
  }
}
