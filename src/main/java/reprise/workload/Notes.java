package reprise.workload;

import java.util.List;
import java.util.SplittableRandom;

/** The text of a row: sentences of about 85 characters, as repetitive as an order system's. */
final class Notes {
  private static final List<String> GOODS =
      words(
          "machine parts,office chairs,printer paper,frozen fish,bottled water,garden tools,"
              + "ceramic tiles,winter tyres,coffee beans,cotton shirts,solar panels,steel pipes,"
              + "floor boards,school books,medical gloves,copper cable");
  private static final List<String> PLACES =
      words(
          "Rotterdam,Hamburg,Antwerp,Valencia,Gdansk,Marseille,Genoa,Felixstowe,Gothenburg,"
              + "Piraeus,Lisbon,Duisburg,Milan,Vienna,Lyon,Leeds");
  private static final List<String> STATES =
      words(
          "held at customs until the invoice arrives,loaded and waiting for the night driver,"
              + "delivered and signed for at the gate,booked on the next weekly sailing,"
              + "returned because the seal was broken,picked and wrapped in the main hall,"
              + "delayed by a closure of the motorway,released after a routine inspection");

  private Notes() {}

  static String of(long entropy, int sentences) {
    var random = new SplittableRandom(entropy);
    var note = new StringBuilder(96 * sentences);
    for (int i = 0; i < sentences; i++) {
      note.append(i == 0 ? "" : " ").append(random.nextInt(2, 34)).append(" pallets of ");
      note.append(GOODS.get(random.nextInt(GOODS.size()))).append(" for ");
      note.append(PLACES.get(random.nextInt(PLACES.size()))).append(", now ");
      note.append(STATES.get(random.nextInt(STATES.size()))).append('.');
    }
    return note.toString();
  }

  private static List<String> words(String list) {
    return List.of(list.split(",", -1));
  }
}
