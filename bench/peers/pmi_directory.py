"""Lets MPICH ranks that were started by hand on several machines find each other, with no mpirun.

It speaks PMI-1 and only stores addresses; it starts nothing. It ends when all ranks have finalized.

    mpicxx.mpich -std=c++20 -O3 -mavx2 -mfma mpi_peer.cpp -o mpi_peer
    python3 pmi_directory.py RANKS PORT [LISTEN_ADDRESS [RANKS_A_MACHINE]] &    # on one machine
    PMI_PORT=that-machine:PORT PMI_ID=RANK UCX_TLS=tcp,self ./mpi_peer ...   # once for each rank

Give neighbouring ranks the same machine. If there are several, add `sm` to UCX_TLS for shared memory among them.
There is no authentication, so listen on a private network. MPICH can hang after its result, so run ranks in `timeout`.
"""

import argparse
import asyncio


async def serve(ranks: int, port: int, address: str, together: int) -> None:
    table = {"PMI_process_mapping": f"(vector,(0,{ranks // together},{together}))"}
    barrier, finished = asyncio.Barrier(ranks), asyncio.Barrier(ranks + 1)
    fixed = {
        "init": "response_to_init pmi_version=1 pmi_subversion=1 rc=0",
        "get_maxes": "maxes kvsname_max=256 keylen_max=64 vallen_max=1024",
        "get_appnum": "appnum appnum=0",
        "get_my_kvsname": "my_kvsname kvsname=job",
        "get_universe_size": f"universe_size size={ranks}",
        "finalize": "finalize_ack",
    }

    async def answer(request: dict[str, str]) -> str:
        match request["cmd"]:
            case "initack":
                return f"initack\ncmd=set size={ranks}\ncmd=set rank={request['pmiid']}\ncmd=set debug=0"
            case "put":
                table[request["key"]] = request["value"]
                return "put_result rc=0 msg=success"
            case "get" if request["key"] in table:
                return f"get_result rc=0 msg=success value={table[request['key']]}"
            case "get":
                return "get_result rc=-1 msg=not_found value=unknown"
            case "barrier_in":
                await barrier.wait()
                return "barrier_out"
        return fixed[request["cmd"]]

    async def rank(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        while line := await reader.readline():
            request = dict(word.split("=", 1) for word in line.decode().split())
            writer.write(f"cmd={await answer(request)}\n".encode())
        await finished.wait()

    async with await asyncio.start_server(rank, address, port, backlog=ranks):
        await finished.wait()


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("ranks", type=int)
    parser.add_argument("port", type=int)
    parser.add_argument("address", nargs="?", default="127.0.0.1")
    parser.add_argument("together", nargs="?", type=int, default=1, help="ranks on each machine")
    asyncio.run(serve(**vars(parser.parse_args())))
