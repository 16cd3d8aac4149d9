package org.guardmesh.core.platform;

/** The 802.11 EDCA access class of a datagram, from highest to lowest priority. */
public enum AccessClass {
  VO,
  VI,
  BE,
  BK
}
