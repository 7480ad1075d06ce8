// Wide runs are shown by machine.

const MOST_SHOWN_APART = 256;

export const machineOf = (id) => id.slice(0, id.lastIndexOf("/"));
export const isWide = (ids) => ids.length > MOST_SHOWN_APART && new Set(ids.map(machineOf)).size > 1;

/** The same layout, with each machine as one worker, and only the links between machines. */
export function byMachine({ workers, loops, links }) {
  const machines = [...Map.groupBy(workers, (worker) => machineOf(worker.id))];
  const places = new Map(machines.map(([name], place) => [name, place]));
  const placeOf = (rank) => places.get(machineOf(workers[rank].id));
  const sum = (items, part) => items.reduce((total, item) => total + item[part], 0);
  const merged = (some) => {
    const between = some.map(([from, to, size]) => [placeOf(from), placeOf(to), size]).filter(([from, to]) => from !== to);
    return [...Map.groupBy(between, ([from, to]) => `${from} ${to}`).values()].map((same) => [...same[0].slice(0, 2), sum(same, 2)]);
  };
  return {
    workers: machines.map(([id, own]) => ({ id, operations: sum(own, "operations"), team: own.flatMap(({ team }) => team) })),
    loops: loops.map((loop) => ({ ...loop, links: merged(loop.links) })),
    links: merged(links),
  };
}
