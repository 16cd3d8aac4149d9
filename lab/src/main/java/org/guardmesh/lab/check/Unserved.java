package org.guardmesh.lab.check;

/** What a run can leave without service while every promise holds and no metric shows it. */
public enum Unserved {
  ISOLATED_DEVICES("Isolated devices"),
  UNSAVED_ALERTS("Alerts that were never saved"),
  UNSERVED_REQUESTS("Requests that were never served");

  private final String title;

  Unserved(String title) {
    this.title = title;
  }

  public String getTitle() {
    return title;
  }
}
