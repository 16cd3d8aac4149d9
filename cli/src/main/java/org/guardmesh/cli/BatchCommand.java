package org.guardmesh.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.Callable;
import org.guardmesh.node.input.InputException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** Runs many simulations in one JVM, so that only the first one pays for JIT compilation. */
@Command(
    name = "batch",
    description = {
      "Run many sim and check commands in this JVM, one after another.",
      "Each input line is a JSON array of arguments. Each output line is a JSON object with that"
          + " command's exit_code, stdout and stderr."
    })
final class BatchCommand implements Callable<Integer> {
  private static final Set<String> COMMAND_NAMES = Set.of("sim", "check");
  private static final ObjectMapper MAPPER = new ObjectMapper();

  @Spec private CommandSpec spec;

  private final InputStream input;

  BatchCommand() {
    this(System.in);
  }

  BatchCommand(InputStream input) {
    this.input = input;
  }

  @Override
  public Integer call() throws IOException {
    BufferedReader reader =
        new BufferedReader(new InputStreamReader(input, StandardCharsets.UTF_8));
    PrintWriter results = spec.commandLine().getOut();
    int lineNumber = 0;
    for (String line = reader.readLine(); line != null; line = reader.readLine()) {
      results.println(runCommand(parseArguments(line, ++lineNumber)));
      results.flush();
      // Otherwise the heap grows to hold the next simulation beside this one's garbage.
      System.gc();
    }
    return 0;
  }

  private static String[] parseArguments(String line, int lineNumber) {
    String message = "line " + lineNumber + ": expected a JSON array of strings";
    String[] arguments;
    try {
      arguments = MAPPER.readValue(line, String[].class);
    } catch (JsonProcessingException e) {
      throw new InputException(message + ": " + e.getOriginalMessage());
    }
    if (arguments == null
        || arguments.length == 0
        || Arrays.asList(arguments).contains(null)
        || !COMMAND_NAMES.contains(arguments[0])) {
      throw new InputException(message + " that starts with \"sim\" or \"check\"");
    }
    return arguments;
  }

  private static String runCommand(String[] arguments) {
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    int exitCode =
        Main.createCommandLine()
            .setOut(new PrintWriter(out))
            .setErr(new PrintWriter(err))
            .execute(arguments);
    return MAPPER
        .createObjectNode()
        .put("exit_code", exitCode)
        .put("stdout", out.toString())
        .put("stderr", err.toString())
        .toString();
  }
}
