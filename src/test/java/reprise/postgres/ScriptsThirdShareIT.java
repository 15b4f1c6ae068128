package reprise.postgres;

class ScriptsThirdShareIT extends ScriptRuns {
  @Override
  int third() {
    return 2;
  }
}
