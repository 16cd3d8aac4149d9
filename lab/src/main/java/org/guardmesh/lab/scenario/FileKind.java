package org.guardmesh.lab.scenario;

/** The files of a device that a fault can select. */
public enum FileKind {
  ALERTS("alerts-"),
  ASSIGNMENTS("assignments-"),
  FOOTAGE("");

  private final String prefix;

  FileKind(String prefix) {
    this.prefix = prefix;
  }

  /** Returns the start of the files' names. Footage has a directory of its own. */
  public String getPrefix() {
    return prefix;
  }
}
