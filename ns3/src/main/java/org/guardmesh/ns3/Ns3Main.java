package org.guardmesh.ns3;

import org.guardmesh.cli.Main;
import org.guardmesh.cli.SimCommand;
import org.guardmesh.emulator.Elevation;
import org.guardmesh.emulator.FieldParameters;
import org.guardmesh.emulator.RadioModel;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.node.input.InputException;

/** The {@code sim} command with ns-3's radio. */
public final class Ns3Main {
  private Ns3Main() {}

  public static void main(String[] arguments) {
    System.exit(Main.createCommandLine(new SimCommand(Ns3Main::createFactory)).execute(arguments));
  }

  private static RadioModel.Factory<byte[]> createFactory(Scenario scenario) {
    if (!(scenario.radio() instanceof FieldParameters radio)) {
      throw new InputException(
          scenario.name() + ": ns-3 needs the field profile; add --profile field");
    }
    if (scenario.events().stream().anyMatch(Action.Jam.class::isInstance)
        || scenario.devices().stream().anyMatch(each -> !each.elevation().equals(Elevation.GROUND))
        || scenario.walls().stream().anyMatch(wall -> wall.level() != null)) {
      throw new InputException(
          scenario.name() + ": the ns-3 radio has no jam action and no levels");
    }
    return (network, receiver) -> new Ns3Radio<>(scenario, radio, network, receiver);
  }
}
