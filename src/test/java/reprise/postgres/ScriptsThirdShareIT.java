package reprise.postgres;

class ScriptsThirdShareIT extends ScriptRuns {
  @Override
  int share() {
    return 2;
  }
}
