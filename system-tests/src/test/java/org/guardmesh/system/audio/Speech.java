package org.guardmesh.system.audio;

import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.guardmesh.system.testing.Programs;

/** Synthesizes speech that does not repeat, so that each piece of it can be located. */
final class Speech {
  private static final double SENTENCE_S = 4;

  private Speech() {}

  /** Returns a WAV file in {@code directory} of about {@code durationS} or more. */
  static Path createFile(Path directory, int durationS) throws Exception {
    Path file = directory.resolve("speech.wav");
    String text =
        IntStream.rangeClosed(1, (int) Math.ceil(durationS / SENTENCE_S))
            .mapToObj(
                index ->
                    "Send unit " + (113 + 37 * index) + " to gate " + index + " and report back")
            .collect(Collectors.joining(", "));
    Programs.runProgram("espeak-ng", "-w", file.toString(), text);
    return file;
  }
}
