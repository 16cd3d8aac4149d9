package org.guardmesh.gateway.connector;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.guardmesh.node.doctor.Doctor;
import org.guardmesh.node.input.InputException;
import org.guardmesh.node.storage.IoErrors;

/** Turns the outcome of a connector's check into a finding of {@code guardmesh doctor}. */
public final class Checks {
  /** Returns what it has found to be in order, or throws an exception that names the fault. */
  public interface Check {
    String run() throws IOException;
  }

  private Checks() {}

  /** Checks {@code directory}, or the ancestor in which it would be created. */
  public static String checkWritable(Path directory) throws IOException {
    Files.delete(Files.createTempFile(Doctor.findExistingAncestor(directory), "doctor", null));
    return directory + " is writable";
  }

  public static Doctor.Finding runCheck(String name, Check check) {
    try {
      return new Doctor.Finding(Doctor.Verdict.OK, name, check.run());
    } catch (IOException exception) {
      return new Doctor.Finding(Doctor.Verdict.FAIL, name, IoErrors.describe(exception));
    } catch (InputException exception) {
      return new Doctor.Finding(Doctor.Verdict.FAIL, name, String.valueOf(exception.getMessage()));
    }
  }
}
