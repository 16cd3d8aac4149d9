package org.guardmesh.emulator;

/** The 802.11 EDCA access categories, from highest to lowest priority. */
public enum AccessCategory {
  VO,
  VI,
  BE,
  BK
}
