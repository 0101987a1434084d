"""The conventional control: FastAPI on uvicorn, with one PyTorch forward pass per request.

Arguments: PORT TOKEN FORECAST_JSON. To favor the control, the network is a minimal encoder and
attention head of the site's width, its input features are precomputed, and it does not train.
"""

import sys

import orjson
import torch
import uvicorn
from fastapi import FastAPI, HTTPException, Request, Response

WIDTH = 32
SLOTS_PER_NEIGHBOR = 16


def create_application(token: str, document: dict) -> FastAPI:
    detector_ids = list(document["forecasts"])
    features = torch.randn(len(detector_ids), WIDTH)
    slots = torch.randn(len(document["neighbor_steps"]) * SLOTS_PER_NEIGHBOR, WIDTH)
    logits = torch.randn(len(detector_ids), len(detector_ids) + len(slots))
    encoder, head = (
        torch.nn.Sequential(
            torch.nn.Linear(WIDTH, WIDTH), torch.nn.ReLU(), torch.nn.Linear(WIDTH, output_size)
        )
        for output_size in (WIDTH, len(document["horizons_min"]))
    )
    application = FastAPI()

    @application.get("/v1/forecast")
    async def get_forecast(request: Request) -> Response:
        if request.headers.get("authorization") != f"Bearer {token}":
            raise HTTPException(401)
        with torch.inference_mode():
            hidden = features + encoder(features)
            context = logits.softmax(dim=1) @ torch.cat([hidden, slots])
            values = head(hidden + context).relu().tolist()
        forecasts = dict(zip(detector_ids, values, strict=True))
        body = orjson.dumps(document | {"forecasts": forecasts})
        return Response(body, media_type="application/json")

    return application


if __name__ == "__main__":
    torch.set_num_threads(1)
    application = create_application(sys.argv[2], orjson.loads(sys.argv[3]))
    uvicorn.run(
        application,
        host="127.0.0.1",
        port=int(sys.argv[1]),
        loop="uvloop",
        http="httptools",
        access_log=False,
    )
