package reprise.store.consensus;

/** The share of a machine's processor time that its voter could not have. */
public record Theft(String host, int percent) {
  public String inWords() {
    return "%d%% of the processor time of %s went to other work".formatted(percent, host);
  }
}
