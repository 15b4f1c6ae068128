package reprise.postgres.analysis.effects;

/** What a statement does with advisory locks. */
public final class AdvisoryUse {
  public boolean takes;

  public boolean releases;

  public boolean awaits;

  /** It takes advisory locks that outlast its transaction. */
  public boolean keeps;

  public final AdvisoryKeys keys = new AdvisoryKeys();
}
