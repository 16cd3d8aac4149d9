package org.guardmesh.emulator;

/** The entries of an array of stations that a frame reaches, and its power at each. */
final class ReceivedPowers {
  final int[] indexes;
  final float[] powersDbm;
  int count;

  ReceivedPowers(int capacity) {
    indexes = new int[capacity];
    powersDbm = new float[capacity];
  }
}
