// Who gets a tile, and which are large.

import { absenceOf, blockedOf, ownOf } from "./members.js";

let latestTalkers = []; // the latest first

// The call judges who talks. Whoever has the stage keeps it for as long as they do.
function noteTalkers(view) {
  const talking = view.speakers.filter((name) => name !== view.name);
  if (talking.includes(latestTalkers[0])) return;
  latestTalkers = [...new Set([...talking, ...latestTalkers])].filter((name) => view.places.includes(name));
}

function noteOn(member) {
  return absenceOf(member) || (member.muted ? "muted by a moderator" : member.microphone ? "" : "microphone off");
}

function ownTiles(view, sender, large) {
  const blocked = blockedOf(ownOf(view));
  const live = (device) => (blocked.includes(device) ? null : sender.tracks[device]);
  const note = blocked.length > 0 ? "you, muted by a moderator" : live("microphone") ? "you" : "you, microphone off";
  const camera = { key: "own", name: view.name, note, track: live("camera"), large, warns: blocked.length > 0 };
  const screen = { key: "own screen", name: view.name, note: "your screen", track: live("screen"), screen: true };
  return screen.track ? [screen, camera] : [camera];
}

// `room` is for that many of the others' cameras. A shared screen has the stage to itself.
export function chooseTiles(view, sender, receiver, room) {
  noteTalkers(view);
  const shown = (member, screen) => !absenceOf(member) &&
    view.showing.some((one) => one.name === member.name && one.screen === screen);
  const place = ({ name }) => receiver.place(view.places.indexOf(name));
  const others = view.members.filter(({ name }) => name !== view.name);
  const present = others.filter((member) => !absenceOf(member));
  const talker = latestTalkers.find((name) => present.some((member) => member.name === name));
  const rank = (member) => {
    const latest = latestTalkers.includes(member.name) ? latestTalkers.indexOf(member.name) : others.length;
    const kinds = [view.pins.includes(member.name), member.name === talker, shown(member, false), true];
    return (absenceOf(member) ? kinds.length : kinds.indexOf(true)) * (others.length + 1) + latest;
  };
  const screens = others.filter((member) => shown(member, true)).map((member) => ({
    key: `screen ${member.name}`, name: member.name, note: "screen", stream: place(member).screen,
    screen: true, large: true,
  }));
  const cameras = others.sort((a, b) => rank(a) - rank(b)).slice(0, Math.max(room, 1)).map((member, at) => ({
    key: `camera ${member.name}`, name: member.name, note: noteOn(member), pinnable: true, warns: member.silent,
    stream: shown(member, false) && member.camera && !blockedOf(member).includes("camera") ? place(member).camera : null,
    large: screens.length === 0 && !absenceOf(member) &&
      (at === 0 || member.name === talker || view.pins.includes(member.name)),
  }));
  return {
    tiles: [...screens, ...cameras, ...ownTiles(view, sender, present.length === 0)],
    hidden: others.length - cameras.length,
  };
}
